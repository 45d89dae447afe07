"""From an inventory to the files of every node. The lab configures its nodes with it too."""
