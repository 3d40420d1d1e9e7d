package thread

import (
	"fmt"
	"strings"
	"testing"
)

func TestWhatAStackSaysOfNames(t *testing.T) {
	for callers, want := range map[string]NameUse{
		"link_path_walk.part.0 path_lookupat filename_lookup vfs_statx":                           UsesName,
		"lookup_one_common lookup_one_unlocked ovl_lookup lookup_one_qstr_excl filename_unlinkat": UsesName,
		"lookup_one_positive_killable ovl_dir_read ovl_iterate":                                   UsesName,
		"lookup_one_common lookup_one_positive_unlocked nfsd_lookup_dentry":                       UsesName,
		"lookup_one_common start_creating nfsd_create":                                            UsesName,
		"ovl_permission inode_permission lookup_one ovl_cache_update ovl_iterate":                 UsesNoName,
		"may_create vfs_mkdir do_mkdirat":                                                         UsesNoName,
		"lookup_one_common lookup_one_len nfsd_unlink":                                            NameUseUnknown,
		"lookup_one_len ecryptfs_lookup lookup_slow link_path_walk":                               NameUseUnknown,
		"path_parentat filename_create":                                                           NameUseUnknown,
	} {
		var stack []byte
		for function := range strings.FieldsSeq("request_wait_answer fuse_permission inode_permission " + callers) {
			stack = fmt.Appendf(stack, "[<0>] %s+0x1f/0x90\n", function)
		}
		if got := nameUseIn(stack); got != want {
			t.Errorf("%s: got %d, want %d", callers, got, want)
		}
	}
	if got := nameUseIn(nil); got != NameUseUnknown {
		t.Errorf("no stack: got %d", got)
	}
}
