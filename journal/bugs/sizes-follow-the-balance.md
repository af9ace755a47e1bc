# Pacing and retirements distorted the groups' sizes (R6.3)

**Found by** the independent testers `learning` and `user` (models). [group-sizes.md](../group-sizes.md) has how it showed, the cause, the fix, its cost and the tests.
