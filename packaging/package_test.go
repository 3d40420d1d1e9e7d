package packaging_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/level"
)

// Building takes minutes of a processor, so .ci/run does that before the tests, while it installs its tools.
func TestDpkgUnpacksThePackageAndItsProgramKnowsItsVersion(t *testing.T) {
	packages, _ := filepath.Glob("../dist/*.deb") // The pattern is valid.
	if _, err := exec.LookPath("dpkg"); err != nil || len(packages) == 0 {
		t.Skip("this needs dpkg, and a package from packaging/build")
	} else if len(packages) > 1 {
		t.Fatalf("only one of %v can be current: empty dist, and run packaging/build", packages)
	}
	output := func(program string, args ...string) string {
		command := exec.CommandContext(t.Context(), program, args...)
		command.Env = append(os.Environ(), "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin") // dpkg insists on finding root's tools.
		out, err := command.CombinedOutput()
		if err != nil || strings.Contains(string(out), "warning") {
			t.Fatalf("%s %v gave %v: %s", program, args, err, out)
		}
		return strings.TrimSpace(string(out))
	}
	version := strings.TrimSuffix(level.Release, "-dev")
	if got := output("dpkg-deb", "--field", packages[0], "Version"); got != version {
		t.Errorf("the package has the version %q, and the source is of %s", got, version)
	}
	root := t.TempDir()
	if err := os.MkdirAll(filepath.Join(root, "var/lib/dpkg/updates"), 0o755); err != nil {
		t.Fatal(err)
	}
	output("dpkg", "--root", root, "--log", os.DevNull, "--force-not-root", "--unpack", packages[0]) // Unpacking runs no script of ours.
	if got := output(filepath.Join(root, "usr/bin/shoal"), "version"); !strings.HasPrefix(got, "shoal "+version+" ") {
		t.Errorf("the program of package %s says %q", version, got)
	}
}

func TestTheBuildRefusesAHeadingThatIsNoVersion(t *testing.T) {
	script, err := os.ReadFile("build")
	if err != nil {
		t.Fatal(err)
	}
	for _, changelog := range []string{"## Unreleased\n\n## 0.5.0\n", "## v0.6.0\n", "## 0.6\n", "# Changelog\n"} {
		checkout := t.TempDir()
		if err := os.WriteFile(filepath.Join(checkout, "CHANGELOG.md"), []byte(changelog), 0o644); err != nil {
			t.Fatal(err)
		}
		if err := os.Mkdir(filepath.Join(checkout, "packaging"), 0o755); err != nil {
			t.Fatal(err)
		}
		out, err := exec.CommandContext(t.Context(), "bash", "-c", string(script), filepath.Join(checkout, "packaging/build")).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "is no version") {
			t.Errorf("%q gave %v: %s", changelog, err, out)
		}
	}
}
