# The simulator's model restored the part of an upload

**Found by** seed 103384 of the randomized run, as a violation of the namespace's linearizability.

**Cause.** The model was wrong. It restored a path's latest trash entry, but the product prefers a complete entry to the part of an upload, as the manual says.

**Fix.** The model orders the parts of uploads before all complete entries.

**Cost.** The model does not know which entries a purge took, so it would still raise a false alarm if only the complete entry was purged.

**Test.** That seed, on the build that it was found with.
