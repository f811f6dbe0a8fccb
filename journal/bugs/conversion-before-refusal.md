# An old folder is converted for a start that is refused, or for another group

Status: fixed

Rank 1. Found by the last check of release 0.6.0.

**How it showed.** A start with a wrong `--after` left a folder that 0.5.0 could not open. Another group's files claimed a folder, which then refused the right ones.

**Cause.** The conversion came first, and compared only names.

**Fix.** A start is rehearsed on the draft. The folder keeps its last epoch and key sets, and the first certificate must follow them. Folders of 0.4.0 and earlier, and certificates of 0.6.0, name no key sets, so there only the epoch is compared.

**Tests.** The last two in `tests/controller/certificates/test_upgraded_node.py`.

**Cost.** A new group can no longer be started on old folders. Several tests did that, and now follow the old epoch.
