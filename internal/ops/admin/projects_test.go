package admin

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/shoal-fs/shoal/internal/proto/project"
)

func TestOnlyAProjectWhosePathIsNotUTF8HasItsBytesInJSON(t *testing.T) {
	for at, want := range map[string]string{"/r\xe9cif": `"path_bytes":"L3LpY2lm"`, "/récif": `"path":"/récif","id"`} {
		if text, err := json.Marshal(describeProject(&project.Account{}, at)); err != nil || !strings.Contains(string(text), want) {
			t.Errorf("%q is %s, with the error %v", at, text, err)
		}
	}
}
