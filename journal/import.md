# Importing and exporting a tree

One `rsync` through a mount moved 80 entries a second, since it made 6.8 changes for each, one after another, and each waited for two zones. At that rate 2 billion entries take 290 days.
