# A burst of idle connections could close a later upload's connection

**Found by** a failure of `GatewayHttpTest.viewersAndIdleConnectionsLeaveCapacityForUploads` with TLS on an overloaded machine. The upload's handler never ran. A loop of 600 idle connections and one request on
loaded cores then lost that request in the same way in 1 of 2,296 rounds, and in none of 2,195 with the fix. Those counts alone prove nothing.

**Cause.** The limit closed the connection that was opened first, and Jetty opens accepted connections on many threads. A new one could be opened before 256 older ones, which then displaced it
before its request had arrived. With 14 such loops on four cores, each saw a connection opened ahead of 323 to 512 older ones. That this closed the test's connection is an inference.

**Fix.** A new connection has the rank of its acceptance, which one thread decides.

**Test.** `IdleConnectionsTest` forces that order.
