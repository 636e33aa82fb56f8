# Draws docs/scaling.png. Run it in this folder: gnuplot human-size.gnuplot
set terminal pngcairo size 900,380 font "sans,10"
set output "../../docs/scaling.png"
set title "900 genomes of 3 Gb on 125 one-core machines, 1,000 censuses a second"
set xlabel "second"
set ylabel "ms, in windows of 10 s"
set logscale y
set yrange [8:1500]
set xrange [0:240]
set grid ytics
set key at 238, 700
array at[6] = [39, 63, 89, 120, 148, 180]
array fault[6] = ["pause", "cut", "kill", "leader paused", "cut", "leader killed"]
do for [i = 1:6] {
  set arrow from at[i], 8 to at[i], 900 nohead dashtype 3
  set label fault[i] at at[i], 1100 center
}
plot "human-size.tsv" skip 1 using 1:3 with linespoints pointtype 7 title "p99", \
  "" skip 1 using 1:2 with linespoints pointtype 5 title "p50"
