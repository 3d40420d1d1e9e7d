name: shoal
version: ${VERSION}
arch: ${ARCH}
section: admin
maintainer: The Shoal project
license: Apache-2.0
description: A shared POSIX file store whose cluster grows and shrinks under load
suggests: [fuse3]
scripts:
  postinstall: packaging/postinstall
contents:
  - { src: dist/stage/shoal, dst: /usr/bin/shoal }
  - { src: /usr/bin/shoal, dst: /sbin/mount.shoal, type: symlink, packager: deb }
  - { src: /usr/bin/shoal, dst: /usr/sbin/mount.shoal, type: symlink, packager: rpm }
  - { src: /usr/bin/shoal, dst: /usr/lib/systemd/system-generators/shoal-fstab-generator, type: symlink }
  - { src: packaging/*.service, dst: /usr/lib/systemd/system/ }
  - { src: packaging/fuse.modules, dst: /usr/lib/modules-load.d/shoal.conf }
  - { src: packaging/fuse.sysctl, dst: /usr/lib/sysctl.d/50-shoal.conf }
  - { dst: /etc/shoal, type: dir }
  - { src: packaging/*.env, dst: /etc/shoal/, type: config|noreplace, file_info: { mode: 0o600 } }
  - { src: dist/stage/completion.bash, dst: /usr/share/bash-completion/completions/shoal }
  - { src: dist/stage/completion.fish, dst: /usr/share/fish/vendor_completions.d/shoal.fish }
  - { src: dist/stage/completion.zsh, dst: /usr/share/zsh/vendor-completions/_shoal, packager: deb }
  - { src: dist/stage/completion.zsh, dst: /usr/share/zsh/site-functions/_shoal, packager: rpm }
  - { src: packaging/alerts.yml, dst: /usr/share/shoal/alerts.yml }
  - { src: packaging/dashboard.json, dst: /usr/share/shoal/dashboard.json }
  - { src: packaging/*.conf, dst: /usr/share/shoal/ }
  - { src: packaging/ec2-node, dst: /usr/share/shoal/ec2-node, file_info: { mode: 0o755 } }
  - { src: packaging/kubernetes, dst: /usr/share/shoal/kubernetes, type: tree }
  - { src: docs, dst: /usr/share/doc/shoal/docs, type: tree }
  - { src: README.md, dst: /usr/share/doc/shoal/README.md }
  - { src: CHANGELOG.md, dst: /usr/share/doc/shoal/CHANGELOG.md }
  - { src: LICENSE, dst: /usr/share/doc/shoal/copyright }
