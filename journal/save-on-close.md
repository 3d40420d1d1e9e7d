# Saving on close
