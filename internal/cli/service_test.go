package cli

import (
	"os"
	"strings"
	"testing"
)

func TestThePackagedServiceAgreesWithTheTransientOne(t *testing.T) {
	packaged, err := os.ReadFile("../../packaging/shoal-mount.service")
	if err != nil {
		t.Fatal(err)
	}
	for _, setting := range mountService {
		if !strings.Contains(string(packaged), "\n"+setting+"\n") {
			t.Errorf("shoal-mount.service lacks %s", setting)
		}
	}
	if !strings.Contains(string(packaged), "shoal mount --keep-trying --protect-folder ") {
		t.Error("shoal-mount.service would give up at boot, or leave its folder open to jobs")
	}
}

func TestAServiceNeverWorksInItsOwnMount(t *testing.T) {
	here := realPath(t.TempDir())
	t.Chdir(here)
	for _, c := range []struct{ dir, credential, want string }{
		{here, "/etc/shoal/client.pem", "/"},
		{"/mnt/shoal", "client.pem", here},
		{"mnt", "/etc/shoal/client.pem", here},
		{here, "client.pem", "an error"},
		{".", "/etc/shoal/client.pem", "an error"},
	} {
		cmd := mountCommand()
		if err := cmd.Flags().Set("credential", c.credential); err != nil {
			t.Fatal(err)
		}
		got, err := serviceFolder(cmd, c.dir)
		if err != nil {
			got = "an error"
		}
		if got != c.want {
			t.Errorf("a mount on %s with %s got %s, want %s", c.dir, c.credential, got, c.want)
		}
	}
}
