"""What every coordinator offers engineers, whether or not it leads."""
