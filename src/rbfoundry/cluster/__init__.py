"""What a cluster's services say to each other, and how they call the catalog and the active coordinator."""
