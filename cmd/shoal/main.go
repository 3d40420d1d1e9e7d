// Shoal is a shared POSIX file store whose cluster grows and shrinks under load. Run `shoal --help` for its commands.
package main

import (
	"os"

	"github.com/shoal-fs/shoal/internal/cli"
)

func main() { os.Exit(cli.Main()) }
