# A mount that is killed during `sendfile` of a live file can stay

**Found by** an independent, model-run test of the connectors, at the 36th kill.

**Cause.** The notification that raises a file's length locks the page at its offset, uninterruptibly. A `sendfile` may hold that lock while it waits for the mount's reply. After SIGKILL no thread can reply,
and the waiting thread keeps the device open, so the kernel never aborts the request.

**Not fixed.** These were considered from the kernel's behavior, and none was built:

- A notification of no bytes locks no page, and raises no length. One at another offset locks a page that `sendfile` can hold too.
- A helper process that sends the notification keeps the device open in the same way.
- The unmounting child could abort the connection through `/sys/fs/fuse/connections`. That needs `fusectl`, which containers do not mount, so no test could cover it.

`umount -f` ends it. The [periodic refresh](mount-asynchronous-read-ended-early.md) sends that notification too, so a program no longer needs `fstat` to cause it.
