package cli

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// checkLine parses a command line as the program does, but runs nothing.
func checkLine(line string) (ran bool, _ error) {
	root := rootCommand()
	for _, cmd := range visibleCommands(root) {
		if !cmd.HasSubCommands() {
			cmd.Args, cmd.Run = nil, nil
			cmd.RunE = func(*cobra.Command, []string) error {
				ran = true
				return nil
			}
		}
	}
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs(strings.Fields(line))
	err := root.Execute()
	return ran, err
}

func TestNoCommandTakesAURLForAPath(t *testing.T) {
	lines := []string{"export /shot gs://vendor", "export /shot s3:/vendor", "import sftp+x://host/shot /shot", "bench lone --mount /a,nfs://b"}
	for _, cmd := range visibleCommands(rootCommand()) {
		if command := strings.TrimPrefix(cmd.CommandPath(), "shoal"); !cmd.HasSubCommands() {
			lines = append(lines, command+" s3://vendor")
			cmd.Flags().VisitAll(func(flag *pflag.Flag) {
				if word, _ := pflag.UnquoteUsage(flag); strings.Contains(word, "file") || strings.Contains(word, "folder") || word == "path" {
					lines = append(lines, command+" --"+flag.Name+" s3://vendor")
				}
			})
		}
	}
	for _, line := range lines {
		if ran, err := checkLine(line); ran || err == nil || !strings.Contains(err.Error(), "is a URL") {
			t.Errorf("%s gave %v", line, err)
		}
	}
}

func TestAURLIsTakenWhereOneBelongs(t *testing.T) {
	for _, line := range []string{
		"export /shot ./s3://vendor", "export /shot a:b", "warm shoal:/shot", "credential issue f --name spiffe://farm/worker",
		"backup --to s3://a --to-endpoint http://a --bucket s3://b --endpoint http://b",
		"restore --from s3://a --from-endpoint http://a --bucket s3://b", "__complete status --bucket s3://a --",
	} {
		if _, err := checkLine(line); err != nil {
			t.Errorf("%s gave %v", line, err)
		}
	}
}
