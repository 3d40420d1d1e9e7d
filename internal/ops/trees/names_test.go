package trees_test

import "testing"

func TestACloneHasNamesThatOnlyBeginLikeAJobs(t *testing.T) {
	withShot(t, func(s studio) {
		s.must(s.tree.WriteFile("shot/.shoal-job-42", []byte("notes"), 0o644), s.job(root).Clone(s.ctx, "/shot", "/copy"))
		s.wantTree("copy", s.describe("shot"))
	})
}
