# `shell` and folders

`shell mv a T1/` made a file named `T1` if that folder lay beside the script, since folders do not travel. A second `mv` replaced the first file. A name that ends in a slash is now a folder, and such a folder without the slash is refused at the start.

After `shell cd`, the restart file for `lockstep export` was written in the entered folder, and looked for at the top. So the snapshot lacked its charges and bonds, and that file was published as if the script had written it. Lockstep's own passing files now ignore the entered folder.
