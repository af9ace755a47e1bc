# A group's losses included the untrained model

**Found by** the developers (K29), and reproduced by an independent tester (a model) with `k29_group_losses_include_untrained_model.py`.

After 12 daily rounds of 30 devices, `worse_than_local_share` was 0.54 although nobody was worse off. The means remembered a mass of 100, which so small a group had not reached, and first updates had 9 times the weight of later ones.

**Fix.** The means remember a tenth of the group's released mass, from 8 to 100, and weigh an update by the square root of its balance, as a release does.
A decay by time was rejected, since a tutorial's whole run takes a minute. Test: `TestGroupLossesDescribeCurrentModel`.

**Cost.** The figures of a young group are noisier.
