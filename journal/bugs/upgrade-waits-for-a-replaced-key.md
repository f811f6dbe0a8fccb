# After an upgrade, members wait for a key that 0.6.0 replaced

- **Found by** the review of the last changes to the controller, with `scripts/nodes/record_nodes.py --earlier`.
- **How it showed.** In a group of three with sound folders, two confirmed nothing after the upgrade. See `scripts/nodes/upgrade_waits_for_a_replaced_key.py`.
- **Promise.** To upgrade, stop all members and start them on the same folders.
- **Cause.** A folder of 0.6.0 has never settled, so every certificate since it joined is open. A key that left under 0.6.0 never counts as having handed over.

Open.
