// Package bench is the command line of the benchmarks.
package bench

import "github.com/spf13/cobra"

// Command returns `shoal bench`.
func Command() *cobra.Command {
	return &cobra.Command{Use: "bench", Short: "Run a workload, verify every byte, and report"}
}
