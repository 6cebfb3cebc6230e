# S3 signatures without a secret on the gateway

Signature Version 4 needs a key that the client and the verifier share. The cluster stores only a token's hash, and a
gateway may hold no secret.

## The key

| option | flaw |
|---|---|
| the token as the access key id | every presigned URL contains the token |
| the token's hash as the secret key | a backup, or the token list, then gives read access |
| an HMAC of the hash under the cluster key | a chunk server has the cluster key and the root token's hash, so it could read the namespace |
| **the same, with a random value from the log** | one more edit, at the first use |

## What a verified signature permits

The first design passed the signature in place of the token, with all of the token's read access. But whoever has a presigned
URL can send it to a metadata server too. So the leader parses the signed request itself, and returns a delegation for
that one object or listing. This costs a round trip per request, and gives each error once, before any byte is sent.

A download must outlive its URL, because readers renew their grants twice a minute. The delegation therefore names the
file's id, which stays readable for a day. Signed links on the gateway redeem to the same delegation.

## One port

A second port would need a setting, a certificate check and a place in every existing local cluster. The gateway routes by the
presence of an AWS signature instead, so a bucket may even be named `files`.

## Key order

`aws s3 sync` merges two sorted lists, so order matters. The directory `day` lists before `day-1.ts`, but its key
`day/` follows it. Sorting a whole directory would cost a full listing per page. The cursor holds back only the directories that
later names can still precede, and on resuming looks up the few prefixes of the last name that could be one.

rclone 1.60 uses the first version of ListObjects for an unknown provider, so both versions are served.
aws-cli 1 presigned its URLs with Signature Version 2 in the first test, which is its default for `us-east-1`. Such a URL is
accepted for one object, because otherwise the default command prints a link that does not work.

## A file whose end is unknown

One file in a waiting recovery made `aws s3 sync` of its whole directory time out. Listing its proven length by default would
let a client take a prefix for the whole file, and omitting it would let `sync --delete` remove the local copy. aws-cli cannot add
a header or a parameter to its requests, so the explicit choice is a setting of the gateway, `s3.read.prefix`.
