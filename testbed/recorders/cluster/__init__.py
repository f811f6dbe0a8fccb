"""Records a whole cluster under load and faults, and judges the record. See README.md."""
