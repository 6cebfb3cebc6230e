# S3 writes

A transcoder could read through S3, but had to write its result with other tools.

## Authority without a session per request

A read redeems its signature for a delegation of one path. A write also needs a session, and the client keeps one per token. With a delegation
per request, each PUT would add two edits and leave an idle session for 7 to 15 s: at 5,000 per second, half of the cluster's 100,000.

| Option | Verdict |
|---|---|
| a delegation per object | not built, for the sessions |
| a token of the gateway's own | the gateway would have rights without any caller |
| **one delegation per key and hour, for S3's operations only (kept)** | its expiry is rounded, so its bytes repeat. Only a gateway gets it. A presigned URL is meant for strangers, so it keeps a delegation of its one path |

The leader had taken any session whose token it did not know for the root token's. That was safe only while delegations opened none.

MinIO's clients sign each chunk over plain HTTP. Requiring TLS would have excluded the local cluster, so the gateway gets the signing key of the request's date.
The leader had never compared that date with the request's time, which would have made the key permanent.

## Multipart uploads

| State | Verdict |
|---|---|
| in the gateway | no other gateway could continue |
| a hidden directory with a path | listings, retention and prefixes would each need an exception |
| a trash entry, as a suspended tus upload has | `trash empty` would abort uploads, and a restore would give a directory of parts |
| **a directory without a parent (kept)** | repair, images and the heap budget handle its parts as files |

The completion copies the parts, because a packet's checksum covers its file id and offset. So each byte is written six times. Copying contiguous parts while the upload runs
would hide that time, but ties the upload to one gateway's writer, and was not built.

**Wrong guess:** that a part's ETag could name its file, as an object's does. ceph/s3-tests sends a part twice and lists the first tag. A real client does the same when a timed-out
attempt finishes after its retry. A part's tag is now its MD5 hash, at the price of one more edit and digest per part.

An object's tag stays the same as on every other interface. An independent test then showed that `rclone sync --checksum` skipped a changed file of equal size. rclone falls back
to the metadata `md5chksum`, which the gateway now stores from rclone's verified `Content-MD5`.

## Directories

S3 expects a prefix to vanish with its last key. Removing every emptied directory could take one from a recorder that creates its files without parents. So only the
directories that S3 made for a key are marked and removed.

## What was tried

aws-cli 1.45 and 2.36, boto3, rclone 1.60, s3fs, `mc`, MinIO's Python client and pyarrow wrote, copied, read and deleted objects of up to 40 MB (220 MB for rclone), with and without TLS.
Four boto3 threads then uploaded 88 objects while the gateway, the leader, and both together were killed. With 15 attempts per request none failed, all had their bytes, and one `watch` had
each close. The first run of ceph/s3-tests passed 192 tests. Besides the part's tag it found that boto3 fails on a 304 with a checksum header.
