"""The replica process: it runs the ledger's machine on real sockets and disks."""
