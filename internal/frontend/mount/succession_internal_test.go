package mount

import (
	"encoding/json"
	"testing"
)

// Release 0.5.0 takes over only with the field Credential, and would leave the kernel's kept names for ever.
func TestASavedIdentityIsUnreadableToAReleaseThatKeepsNoNames(t *testing.T) {
	state, err := unkeptState()
	if err == nil {
		err = state.saveIdentity(&identity{holder: holder{Credential: []byte("key")}})
	}
	if err != nil {
		t.Fatal(err)
	}
	var saved identity
	if err := json.Unmarshal(state.ledger.Note(), &saved); err != nil || saved.Credential != nil || string(saved.pem()) != "key" {
		t.Fatalf("the saved identity is %+v (%v)", saved.holder, err)
	}
}
