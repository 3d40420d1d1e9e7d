# Copies, and the calls of a shared folder
