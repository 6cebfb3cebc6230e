package io.leasefs.protocol.security;

import com.google.protobuf.ByteString;

/** What the logic of a metadata server needs from its credentials. */
public record ClusterSecrets(GrantSigner grantSigner, ByteString rootTokenHash) {}
