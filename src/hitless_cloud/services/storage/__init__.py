"""The storage agent: records which guest may write each volume, and erases deleted volumes."""
