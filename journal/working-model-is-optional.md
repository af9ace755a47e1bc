# The working model exists only with `--audit`

**Problem.** In 0.3.1, two exports of a working model around one upload gave an admin 126 of the 132 words that the phone had typed, and 111 of 118 in a private task. Only tests need that model.

| Option | Result |
|---|---|
| Keep computing it, and close the route | Backups and disks would still hold the plain sum, and each release would still write it |
| An option in the model file's metadata | An exported model carries its options into the next task, and the option would change the task's ID |
| A stored setting beside the vectors | Two states that can disagree, and a conversion for every earlier task and backup |
| **A query parameter, with the vectors as the only state** | Chosen. `audit` is true while the groups have the vector, so earlier data needs no conversion, and `audit=false` is final because nothing can rebuild the sum |

`acfl verify --no-audit` weighs each mark by the balance in its receipt in place of the working model. In one run of 6,000 updates on 3 nodes,
`served_marks` had 5,955 observations and `served_steps` 108, with no violation.
