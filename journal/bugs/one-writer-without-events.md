# `--one-writer --no-pipes` broadcasts nothing

Status: fixed

Rank 2. Found by the testing of the controllers' programs, on real processes at ad3b774f.

**How it showed.** A node with both options was healthy, and broadcast none of five alarms on its input.

**Cause.** `--no-pipes` also reads no input, and the two options were not refused together.

**Fix.** They are refused if the input may hold lines.

**Test.** `test_a_node_refuses_to_ignore_the_input_of_its_one_writer` in tests/controller/node/test_receive.py.
