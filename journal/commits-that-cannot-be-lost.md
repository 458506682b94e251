# Commits that cannot be lost
