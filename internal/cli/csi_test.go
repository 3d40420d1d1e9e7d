package cli

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/ops/csidriver"
)

// parseCSI goes as far as the command does before it touches the machine.
func parseCSI(args []string) ([]string, error) {
	cmd := csiCommand()
	if err := cmd.ParseFlags(args); err != nil {
		return nil, err
	} else if err := cmd.ValidateArgs(cmd.Flags().Args()); err != nil {
		return nil, err
	} else if err := refuseAddresses(cmd, cmd.Flags().Args()); err != nil {
		return nil, err
	}
	addrs, _ := cmd.Flags().GetStringSlice("addr") // The flag exists.
	return csiMountFlags(reach{addrs: addrs}, cmd.Flags().Args())
}

func TestThePackagedDaemonSetRunsAValidCommand(t *testing.T) {
	manifest, err := os.ReadFile("../../packaging/kubernetes/driver.yaml")
	if err != nil {
		t.Fatal(err)
	}
	args := regexp.MustCompile(`- csi\n((?: +- --.*\n)+)`).FindSubmatch(manifest)
	flags, err := parseCSI(strings.Fields(strings.ReplaceAll(string(args[1]), " - ", "")))
	if got := strings.Join(flags, " "); err != nil || got != "--zone=$(ZONE) --max-memory=2GiB --addr shoal.example.com:7460" {
		t.Errorf("the mounts get %q, and the error is %v", got, err)
	}
	if !strings.Contains(string(manifest), "kind: CSIDriver\nmetadata:\n  name: "+csidriver.Name+"\n") {
		t.Error("the manifest is for another driver")
	}
}

func TestTheDriverRefusesWrongFlagsBeforeAnyPodComes(t *testing.T) {
	for args, want := range map[string]string{
		"":                                        "name the cluster",
		"--addr store1":                           "not the address of a node",
		"--addr store1:7460 /mnt":                 "unexpected argument",
		"--addr store1:7460 -- /mnt":              "unexpected argument",
		"--addr store1:7460 -- --zoen a":          "unknown flag",
		"--addr store1:7460 -- --credential me":   "the driver sets",
		"--addr store1:7460 -- --max-memory 1MiB": "at least",
		"--addr store1:7460 -- --max-memory 1GiB --cache-memory 1GiB": "does not fit",
		"--addr store1:7460 -- --cache /scratch":                      "go together",
		"--addr store1:7460 -- --cache scratch --cache-disk 9GiB":     "no working folder",
		"--addr store1:7460 -- --via office":                          "office",
		"--addr store1:7460 -- --log-level loud":                      "not a log level",
		"--addr store1:7460 -- --metrics-listen 9100":                 "no host:port",
	} {
		if _, err := parseCSI(strings.Fields("--endpoint unix:///csi.sock " + args)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", args, err, want)
		}
	}
}
